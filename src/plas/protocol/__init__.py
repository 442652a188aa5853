"""Messages between roles, and their framing."""
