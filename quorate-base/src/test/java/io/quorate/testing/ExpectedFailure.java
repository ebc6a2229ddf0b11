package io.quorate.testing;

/** Marks the assertion of a test that shows an open bug. docs/reference/known-issues.md lists each such bug. */
public final class ExpectedFailure {
    private ExpectedFailure() {}

    /**
     * Passes only if {@code assertion} throws {@link AssertionError}. The caller runs the trigger first and passes just
     * the assertion of the right value, so that any other failure still fails the test.
     *
     * @param bugName the name of the bug's file in {@code journal/bugs/}, without the extension
     */
    public static void assertStillFails(String bugName, Runnable assertion) {
        try {
            assertion.run();
        } catch (AssertionError e) {
            System.out.println("EXPECTED FAILURE " + bugName + ": " + e.getMessage());
            return;
        }
        throw new AssertionError("bugName=" + bugName + " no longer shows; assert the value directly");
    }
}
