"""The former location of `plas.deploy.policies`."""

from plas.deploy.policies import check_policy_settings as check_policy_settings
from plas.deploy.policies import create_policy as create_policy
