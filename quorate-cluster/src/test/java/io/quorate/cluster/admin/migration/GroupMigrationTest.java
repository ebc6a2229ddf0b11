package io.quorate.cluster.admin.migration;

import static org.assertj.core.api.Assertions.assertThat;

import io.quorate.cluster.admin.Json;
import io.quorate.cluster.admin.migration.GroupMigration.Kind;
import org.junit.jupiter.api.Test;

class GroupMigrationTest {
    @Test
    void decidesByTypedValuesWhateverTheTexts() {
        GroupMigration revert = decodeReport("""
                {"id": "m-revert", "statement": "other text", "kind": "revert", "wait_reason": "other text", "halted": true}""");
        GroupMigration change = decodeReport("""
                {"id": "m-revert", "statement": "revert of: x", "kind": "change",
                 "wait_reason": "not started, because group g1 rolled back", "halted": false}""");

        assertThat(revert.findRevertedId()).contains("m");
        assertThat(revert.hasChange(Kind.REVERT, "any text")).isTrue();
        assertThat(revert.halted()).isTrue();
        assertThat(change.findRevertedId()).isEmpty();
        assertThat(change.hasChange(Kind.REVERT, "revert of: x")).isFalse();
        assertThat(change.halted()).isFalse();
    }

    @Test
    void decodesReportsOfThePreviousRelease() {
        GroupMigration haltedRevert = decodeReport("""
                {"id": "m-revert", "statement": "revert of: ALTER TABLE t ADD c INT",
                 "wait_reason": "not started, because group g1 rolled back"}""");
        GroupMigration groupRevert = decodeReport("""
                {"id": "m-revert", "statement": "REVERT MIGRATION m"}""");
        GroupMigration change = decodeReport("""
                {"id": "m-revert", "statement": "ALTER TABLE t ADD c INT", "wait_reason": "queued behind rollout m"}""");

        assertThat(haltedRevert.halted()).isTrue();
        assertThat(groupRevert.hasChange(haltedRevert.kind(), haltedRevert.statement()))
                .isTrue();
        assertThat(change.kind()).isEqualTo(Kind.CHANGE);
        assertThat(change.halted()).isFalse();
    }

    @Test
    void decodesOriginOfRolloutOfThePreviousRelease() {
        assertThat(MigrationTexts.decodeOrigin("revert of: revert of: ALTER TABLE t FORCE", true))
                .isEqualTo(new MigrationOrigin("ALTER TABLE t FORCE", 2));
        assertThat(MigrationTexts.decodeOrigin("revert of: x", false))
                .isEqualTo(new MigrationOrigin("revert of: x", 0));
    }

    private static GroupMigration decodeReport(String json) {
        return Json.MAPPER.readValue(json, GroupMigration.class);
    }
}
