"""Takes a request from its body to an admitted call, or to the call that it repeats."""
