#!/bin/sh
# Called through a symbolic link. Runs the script beside that link, even on a `noexec` file system.
exec /bin/sh -e "$0.sh" "$@"
