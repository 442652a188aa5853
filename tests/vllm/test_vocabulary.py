"""The tokenizer of the model without weights."""

from hypothesis import given, settings
from hypothesis import strategies as st

from plas.bench.simulated_vllm.vocabulary import WORD_COUNT, decode_words, encode_text
from plas.protocol.segments import build_segment, count_tokens


@settings(derandomize=True, deadline=None)
@given(st.lists(st.integers(0, WORD_COUNT - 1)))
def test_generated_text_maps_back_to_its_tokens(token_ids):
    assert encode_text(decode_words(token_ids)) == token_ids


@settings(derandomize=True, deadline=None)
@given(st.text(st.characters(codec="utf-8", exclude_characters="<")))
def test_token_count_equals_that_of_the_simulated_engine(text):
    assert len(encode_text(text)) == count_tokens(build_segment("user", text.encode()))
