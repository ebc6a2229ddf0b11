package io.quorate.differential;

/** The reasons for which a statement is not compared exactly as it was sent. Each is counted and bounded. */
enum Exemption {
    /** Quorate answered with error 1235, for a feature in {@code differential/unsupported.txt}. */
    UNSUPPORTED(0.05),
    /** Quorate answered with error 1235 for any other feature. This also counts toward the limit of {@link #UNSUPPORTED}. */
    UNLISTED_UNSUPPORTED(0.003),
    /** Quorate answered a mutated statement, or one that was generated for its rare syntax, with error 1235. */
    UNSUPPORTED_SYNTAX(0.15),
    /** Quorate answered a conversion between two random column types with error 1235. */
    UNSUPPORTED_CONVERSION(0.15),
    /** MySQL rejects a value only as a parameter, so Quorate must give its answer for literals. */
    PARAMETER_AS_LITERAL(0.002),
    /** MySQL rejects a value only as a literal, and Quorate also as a parameter. */
    UNCHECKED_PARAMETER(0.0003),
    /** The driver cannot read MySQL's binary result, so the statement was compared as text. */
    UNREADABLE_BINARY_RESULT(0.001),
    /** MySQL counted an upsert's update of a column from NULL to NULL as a change, because its row buffer had stale bytes. */
    UNCHANGED_ROW_COUNTED(0.001),
    /** Both servers rejected an ALTER TABLE for a row that does not fit, but with different codes. */
    OTHER_ROW_ERROR(0.001),
    /** MySQL reports a NULL in a new NOT NULL column as error 1265 if it copies the table, and otherwise as 1138. */
    NULL_REPORTED_AS_TRUNCATION(0.001),
    /** Both servers rejected an ALTER TABLE with several actions, but with different codes. */
    OTHER_ACTION_ERROR(0.001),
    /** Both servers rejected a write for a number that is out of range, but with different codes. */
    OTHER_OVERFLOW_ERROR(0.005),
    /** MySQL rejects the negation of a placeholder in an unsigned context, and Quorate computes it as for a literal. */
    NEGATED_UNSIGNED_PARAMETER(0.005),
    /** Both servers rejected a mutated statement, but only one of them for its syntax. */
    OTHER_FIRST_ERROR(0.001),
    /** MySQL gave Quorate's answer to one of the {@link EquivalentStatements}, but not to the statement itself. */
    REFERENCE_CONTRADICTION(0.002),
    /** MySQL crashed or closed the connection, which ends the seed. */
    REFERENCE_LOST(0.0002);

    /** The limit, as a fraction of all statements of a test. */
    final double maxFraction;

    Exemption(double maxFraction) {
        this.maxFraction = maxFraction;
    }
}
