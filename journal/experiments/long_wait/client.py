"""Usage: python client.py PACKAGE MODE URL PROMPT. Prints the answer. No client retries."""

import sys

import anthropic
import openai

name, mode, url, prompt = sys.argv[1:]
options = {"api_key": "unused", "max_retries": 0}
create = (
    openai.OpenAI(base_url=f"{url}/v1", **options).chat.completions.create
    if name == "openai"
    else anthropic.Anthropic(base_url=url, **options).messages.create
)
messages = [{"role": "user", "content": prompt}]
result = create(model="any", max_tokens=99, messages=messages, stream=mode == "streamed")
print(list(result) if mode == "streamed" else result)
