# Prose was read as a program tag

**Found by:** a model, testing 0.3.0.

**Symptom:** Replies that contained "P-glycoprotein-mediated-efflux" merged unrelated conversations
into one program. Deleting one deleted the other's result.

**Cause:** A handoff can quote tool call IDs as text, so text is searched for tags. A tag has no
checksum, and its 40 characters leave no room for one.

**Fix:** A tag from text counts only if its program exists, which makes all of its 128 bits a
checksum and keeps released IDs valid. The gateway sets `Submit.requires_program`, and after
`program_not_found` submits as if there were no tag.

**Regression, found by a second model:** A repeat ran again once the quoted program existed, and got
404 once its model was retired. A call with an ID and a quoted tag is now first looked up under the
root of its opening and those of earlier releases, in every step of its route.

**Cost:** Up to two more round trips for such prose. A program that 0.3.0 has already created from a
phrase still attracts that phrase.

**Test:**
`tests/gateway/test_call_identity.py::test_prose_that_resembles_a_tag_merges_no_conversations`,
`tests/models/test_quoted_tags.py`.
