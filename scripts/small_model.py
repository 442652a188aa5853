"""Writes the chat model of the tests on real servers: python scripts/small_model.py DIRECTORY

It is GPT-2 with a chat template of questions and answers, and a longer context.
"""

import json
import shutil
import sys
from pathlib import Path

import numpy as np
from huggingface_hub import snapshot_download
from safetensors.numpy import load_file, save_file

MODEL_ID = "openai-community/gpt2"
COPIED_FILE_NAMES = ("merges.txt", "tokenizer.json", "vocab.json")
CONTEXT_TOKENS = 8192
"""The position embeddings repeat after 1,024 tokens, so later output has no meaning."""
CHAT_TEMPLATE = (
    "{{ 'Q: What is the capital of Japan?\\nA: Tokyo\\n' }}"
    "{% for message in messages %}"
    "{{ ('A:' if message.role == 'assistant' else 'Q: ') + (message.content or '') + '\\n' }}"
    "{% endfor %}"
    "{% if add_generation_prompt %}A:{% endif %}"
)


def write_chat_model(directory: Path) -> None:
    file_names = [*COPIED_FILE_NAMES, "config.json", "model.safetensors"]
    source = Path(snapshot_download(MODEL_ID, allow_patterns=file_names))
    directory.mkdir(parents=True, exist_ok=True)
    for name in COPIED_FILE_NAMES:
        shutil.copyfile(source / name, directory / name)
    config = json.loads((source / "config.json").read_text())
    config |= {"n_positions": CONTEXT_TOKENS, "n_ctx": CONTEXT_TOKENS}
    (directory / "config.json").write_text(json.dumps(config))
    (directory / "tokenizer_config.json").write_text(json.dumps({"chat_template": CHAT_TEMPLATE}))
    tensors = {
        name: tensor
        for name, tensor in load_file(source / "model.safetensors").items()
        if not name.endswith(".attn.bias")  # A causal mask, which servers compute themselves.
    }
    tensors["wpe.weight"] = np.resize(tensors["wpe.weight"], (CONTEXT_TOKENS, config["n_embd"]))
    save_file(tensors, directory / "model.safetensors", {"format": "pt"})


if __name__ == "__main__":
    write_chat_model(Path(sys.argv[1]))
