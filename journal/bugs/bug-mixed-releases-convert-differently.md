# Two releases converted a subnormal DOUBLE differently

A model that tested upgrades changed a `DOUBLE` with 5e-324 to `VARCHAR` while two of five nodes ran release 0.1.0's successor.
Those stored '5e-324' and the others '4.9e-324', and `group check` later quarantined both.

Each node converts rows itself, and the shorter format did not depend on the group version.

A build now has a `ConversionVersion`: 3 if its plan says so, and otherwise the group version. Version 1 prints two digits, also for the numbers of a
text that becomes JSON. A comparison of the conversion code of the two releases showed no other changed value. An older plan does not record its version, so
at group version 3 a migration that prints such numbers starts again. A group that mixes both earlier releases still differs.

`ConversionVersionTest.printsASubnormalNumberAsTheOldestReleaseOfTheGroupDoes` failed without the fix.
