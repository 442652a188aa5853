"""Downloads a small chat model and converts it to the GGUF format that llama.cpp loads."""

import json
from pathlib import Path

import gguf
import numpy as np
from huggingface_hub import snapshot_download

MODEL_ID = "HuggingFaceTB/SmolLM2-135M-Instruct"


def read_bfloat16_tensors(path: Path) -> dict[str, np.ndarray]:
    """Read a safetensors file as float32. NumPy has no bfloat16, so the bits are widened."""
    data = path.read_bytes()
    header_end = 8 + int.from_bytes(data[:8], "little")
    entries = json.loads(data[8:header_end])
    entries.pop("__metadata__")
    tensors = {}
    for name, entry in entries.items():
        start, end = entry["data_offsets"]
        bits = np.frombuffer(data, np.uint16, (end - start) // 2, header_end + start)
        tensors[name] = (bits.astype(np.uint32) << 16).view(np.float32).reshape(entry["shape"])
    return tensors


def interleave_rotary_pairs(weights: np.ndarray, head_count: int) -> np.ndarray:
    """Transformers rotates the two halves of a head, and llama.cpp its adjacent rows."""
    halves = weights.reshape(head_count, 2, -1, weights.shape[1])
    return halves.swapaxes(1, 2).reshape(weights.shape)


def write_small_model(path: Path) -> None:
    source = Path(
        snapshot_download(MODEL_ID, allow_patterns=["*.json", "*.safetensors", "merges.txt"])
    )
    config = json.loads((source / "config.json").read_text())
    tokenizer = json.loads((source / "tokenizer.json").read_text(encoding="utf-8"))
    writer = gguf.GGUFWriter(path, "llama")
    writer.add_context_length(config["max_position_embeddings"])
    writer.add_embedding_length(config["hidden_size"])
    writer.add_block_count(config["num_hidden_layers"])
    writer.add_feed_forward_length(config["intermediate_size"])
    writer.add_head_count(config["num_attention_heads"])
    writer.add_head_count_kv(config["num_key_value_heads"])
    writer.add_layer_norm_rms_eps(config["rms_norm_eps"])
    writer.add_rope_freq_base(config["rope_theta"])

    vocabulary = tokenizer["model"]["vocab"]
    special_ids = {token["id"] for token in tokenizer["added_tokens"]}
    writer.add_tokenizer_model("gpt2")
    writer.add_tokenizer_pre("smollm")
    writer.add_token_list(sorted(vocabulary, key=vocabulary.get))
    writer.add_token_types(
        [
            gguf.TokenType.CONTROL if token_id in special_ids else gguf.TokenType.NORMAL
            for token_id in range(len(vocabulary))
        ]
    )
    gguf.SpecialVocab(source, load_merges=True).add_to_gguf(writer, quiet=True)

    names = gguf.get_tensor_name_map(gguf.MODEL_ARCH.LLAMA, config["num_hidden_layers"])
    for name, tensor in read_bfloat16_tensors(source / "model.safetensors").items():
        if "q_proj" in name:
            tensor = interleave_rotary_pairs(tensor, config["num_attention_heads"])
        elif "k_proj" in name:
            tensor = interleave_rotary_pairs(tensor, config["num_key_value_heads"])
        writer.add_tensor(
            names.get_name(name, try_suffixes=[".weight"]),
            tensor.astype(np.float16) if tensor.ndim == 2 else tensor,
        )
    writer.write_header_to_file()
    writer.write_kv_data_to_file()
    writer.write_tensors_to_file()
    writer.close()
