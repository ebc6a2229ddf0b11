package io.quorate.router;

import static org.assertj.core.api.Assertions.assertThat;

import io.quorate.mysql.Command;
import io.quorate.mysql.Packet;
import io.quorate.mysql.TestPackets;
import io.quorate.mysql.server.ListenerLimits;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The requests that a router can refuse without closing the connection. */
class PendingRequestTest {
    @ParameterizedTest
    @ValueSource(
            strings = {
                "rollback",
                "/* pool */ USE`shop`",
                "-- pool\nSET autocommit = 1",
                "# pool\nROLLBACK",
                "/*!40101 SET autocommit = 1 */",
                "COMMIT; SET autocommit = 1",
                "SELECT 'it\\'s'; USE shop",
                "SELECT 'a\\'; USE shop"
            })
    void doesNotDropSessionReset(String query) {
        assertThat(canBeDropped(TestPackets.createQuery(query), 0)).isFalse();
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "",
                ";",
                "/* unterminated",
                "COMMIT",
                "UPDATE t SET n = 1",
                "SELECT '; SET autocommit = 1'",
                "SELECT 1 -- ; ROLLBACK",
                "/*!99999 SET autocommit = 1 */ SELECT 1",
                "SELECT 1; settings"
            })
    void dropsOtherQuery(String query) {
        assertThat(canBeDropped(TestPackets.createQuery(query), 0)).isTrue();
    }

    @Test
    void doesNotDropSessionResetAfterLongComment() {
        assertThat(canBeDropped(TestPackets.createQuery("/*" + "x".repeat(2000) + "*/ ROLLBACK"), 0))
                .isFalse();
    }

    @Test
    void doesNotDropPreparationOfSessionReset() {
        Packet command = TestPackets.createQuery("ROLLBACK");
        command.payload()[0] = Command.STMT_PREPARE;

        assertThat(canBeDropped(command, 0)).isFalse();
    }

    @Test
    void ignoresCompletedStatementsOfQuery() {
        String completed = "SET @n = 1; ";

        assertThat(canBeDropped(TestPackets.createQuery(completed + "SELECT @n"), 1 + completed.length()))
                .isTrue();
    }

    private static boolean canBeDropped(Packet command, int statementOffset) {
        return new PendingRequest(command, statementOffset, 2, new ListenerLimits(1, 1 << 20).getResponseMemory())
                .canBeDropped();
    }
}
