# A subject that is not UTF-8 could not be revoked

**Found by.** The push tester (a model).

**How it showed.** `token revoke --subject` reported success for a key whose comment was Latin-1, and the key kept its access.

**Cause.** JSON replaced the bytes with U+FFFD in the list, and the lookup used the original bytes.

**Fix.** `NewSubjectTarget` makes the same replacement on both sides, so subjects that differ only in such bytes are revoked together. The command
line parser replaced them too, in every string, such as the pattern of `repo protect`; it now keeps them.

**Test.** `TestSubjectThatIsNotUTF8IsRevoked` and `TestArgumentKeepsBytesThatAreNotUTF8`.
