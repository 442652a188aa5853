# A moved alias missed parts that had not recorded it

**Found by** a model, reviewing the fix of alias-deletes-other-models-part.md, which caused it.

**Symptom.** Under a moved alias, stored results got 404 or 410, and a deletion left a part's text.

**Causes and fixes.**

- A tombstone answered 410 under every alias. It now answers only for the names that it has recorded.
- A read records no name. A read that finds no part now tries the alias's former models. The read of a call
  does so also beside a part in the present model.
- After a retirement, calls without `model` continue in the alias's new model. The alias now selects that part too.

**Cost.** Up to three round trips for such a read.

**Limit.** A change never reaches a former model's part that has not recorded the alias. It gets 404. So does a read
once another part has used the alias: the client can be asking whether it has submitted that ID under the alias yet. Only a
write at each read could tell the two apart.

**Test.** tests/models/test_moved_aliases.py.
