"""The OpenAI and Anthropic APIs, as translations onto the native call path."""
