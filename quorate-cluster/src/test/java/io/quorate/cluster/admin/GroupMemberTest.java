package io.quorate.cluster.admin;

import static io.quorate.testing.FormatAssertions.NEWER_VERSION;
import static io.quorate.testing.FormatAssertions.assertRefusesNewerVersion;

import org.junit.jupiter.api.Test;

class GroupMemberTest {

    @Test
    void refusesNewerFormatVersion() {
        assertRefusesNewerVersion("descriptor", () -> GroupMember.decodeDescriptor("n1", NEWER_VERSION + " a", true));
    }
}
