# A reload that retired one model and added another blocked an interrupted resize

**Found by** a model, testing reloads and resizes of 0.4.0 before its release.

**How it showed.** `plas resize` was killed before it had planned its target. After the reload, an alias of the retired
model got 429, every rerun of the resize waited for ever, and backups were refused.

**Cause.** A table that adds a model waits for the resize, because it adds slots. The retirement waited with it, but
the launcher stopped that model's engines at once, and the resize waited for them.

**Fix.** If such a table also retires or replaces a model, or serves one again, it is first published without the added
models. Their aliases stay with their present models until the rest follows.

**Cost.** An alias that moves from the retired model to the added one serves nothing until the resize has ended.

**Test.** `tests/models/test_models_during_resize.py`.
