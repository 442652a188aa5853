"""What the processes of a deployment share: data directories, policies and the store's members."""
