package io.quorate.node.account;

import static io.quorate.testing.FormatAssertions.NEWER_VERSION;
import static io.quorate.testing.FormatAssertions.assertRefusesNewerVersion;

import io.quorate.base.ByteWriter;
import io.quorate.cluster.security.AdminTokens;
import io.quorate.cluster.security.Credentials;
import io.quorate.store.StoreFixture;
import io.quorate.store.payload.PayloadKind;
import java.nio.file.Path;
import java.util.List;
import java.util.UUID;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class AccountRegistryTest {

    @Test
    void refusesNewerFormatVersion(@TempDir Path directory) {
        ByteWriter entry = PayloadKind.ACCOUNT.startPayload();
        entry.writeByte(NEWER_VERSION);

        try (StoreFixture fixture = new StoreFixture(directory)) {
            AccountRegistry.open(
                    fixture.getStore(),
                    new Credentials(
                            directory, UUID.randomUUID(), new AdminTokens(directory, List.of("token")), "password"));
            assertRefusesNewerVersion("account", () -> fixture.applyPayload(entry.toByteArray()));
        }
    }
}
