package io.quorate.sql.session;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.quorate.base.ByteReader;
import io.quorate.schema.value.Text;
import java.util.Map;
import java.util.concurrent.Semaphore;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class TimeZoneStateTest {
    @ParameterizedTest
    @CsvSource({"EST, America/Panama", "gmt+0, GMT", "europe/berlin, europe/berlin", "+02:00, +02:00"})
    void encodesZoneNameThatEarlierReleasesKnow(String zoneName, String expectedEncodedName) {
        SessionState state = new SessionState(new Semaphore(1 << 20));
        state.setSettings(SessionSettings.DEFAULTS.withValue("time_zone", Text.of(zoneName)));

        byte[] encoded = state.encodeState(Map.of());

        ByteReader reader = new ByteReader(encoded);
        reader.checkFormatVersion("session state", 1);
        assertThat(reader.readString()).isEmpty();
        assertThat(reader.readVarInt()).isEqualTo(1);
        assertThat(reader.readString()).isEqualTo("time_zone");
        assertThat(reader.readByte()).as("type tag of a text").isEqualTo(1);
        assertThat(new String(reader.readSizedBytes(), UTF_8)).isEqualTo(expectedEncodedName);
        SessionState restored = new SessionState(new Semaphore(1 << 20));
        restored.decodeState(encoded, _ -> {});
        assertThat(restored.getSettings().getValue("time_zone")).hasToString(zoneName);
    }
}
