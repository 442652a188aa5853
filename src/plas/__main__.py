"""Entry point of `python -m plas`."""

import sys

from plas.cli.main import main

sys.exit(main())
