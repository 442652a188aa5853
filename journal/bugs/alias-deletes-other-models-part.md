# A deletion under an alias deleted the program's part in another model

**Found by** a model, testing 0.4.0 before its release. 0.3.0 has it too.

**Symptom.** A fleet began with one model and got a second. A program used one alias of each. `DELETE` or `finish`
under the new model's alias also ended the other part, and `/results` got 400. A moved alias had the same effect.

**Cause.** The request went to every model that the alias had ever matched. Only for a model's own name did a shard
check that the program had used it.

**Fix.** Each shard now applies the rule by which it continues a program under that alias. If every shard reports no
such program, the request goes to the alias's present model alone.

**Cost.** A second round trip in that case. A deleted part that has used the alias stops that step, so that a repeated
`DELETE` cannot reach another part. See also moved-alias-misses-parts.md.

**Tests.** tests/models/test_moved_aliases.py.
