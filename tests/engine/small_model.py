"""Converts the small chat model to the GGUF format that llama.cpp loads."""

import json
from pathlib import Path
from tempfile import TemporaryDirectory

import gguf
import numpy as np
from safetensors.numpy import load_file

from scripts.small_model import write_chat_model

TRANSPOSED_SUFFIXES = ("c_attn.weight", "c_fc.weight", "c_proj.weight")
"""GPT-2 stores its linear layers with the input as the first dimension."""


def write_small_model(path: Path) -> None:
    with TemporaryDirectory() as directory:
        write_chat_model(Path(directory))
        convert_model(Path(directory), path)


def convert_model(source: Path, path: Path) -> None:
    config = json.loads((source / "config.json").read_text())
    tokenizer = json.loads((source / "tokenizer.json").read_text(encoding="utf-8"))
    writer = gguf.GGUFWriter(path, "gpt2")
    writer.add_context_length(config["n_positions"])
    writer.add_embedding_length(config["n_embd"])
    writer.add_block_count(config["n_layer"])
    writer.add_feed_forward_length(4 * config["n_embd"])
    writer.add_head_count(config["n_head"])
    writer.add_layer_norm_eps(config["layer_norm_epsilon"])

    vocabulary = tokenizer["model"]["vocab"]
    special_ids = {token["id"] for token in tokenizer["added_tokens"]}
    writer.add_tokenizer_model("gpt2")
    writer.add_tokenizer_pre("gpt-2")
    writer.add_token_list(sorted(vocabulary, key=vocabulary.get))
    writer.add_token_types(
        [
            gguf.TokenType.CONTROL if token_id in special_ids else gguf.TokenType.NORMAL
            for token_id in range(len(vocabulary))
        ]
    )
    gguf.SpecialVocab(source, load_merges=True).add_to_gguf(writer, quiet=True)

    names = gguf.get_tensor_name_map(gguf.MODEL_ARCH.GPT2, config["n_layer"])
    for name, tensor in load_file(source / "model.safetensors").items():
        if name.endswith(TRANSPOSED_SUFFIXES):
            tensor = np.ascontiguousarray(tensor.T)
        is_quantized = tensor.ndim == 2 and name != "wpe.weight"
        writer.add_tensor(
            names.get_name(name, try_suffixes=[".weight", ".bias"]),
            tensor.astype(np.float16) if is_quantized else tensor,
        )
    writer.write_header_to_file()
    writer.write_kv_data_to_file()
    writer.write_tensors_to_file()
    writer.close()
