package io.quorate.cli.importer;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.quorate.cluster.Address;
import io.quorate.cluster.admin.importer.SourceOptions;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class SourceOptionFileTest {
    private static final String CERTIFICATE = "-----BEGIN CERTIFICATE-----\nAAAA\n-----END CERTIFICATE-----";

    @TempDir
    private Path directory;

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            password = a b # comment | a b
            password='a#"b' | a#"b
            loose_password="a\\sb\\"\\\\\\x" | a b"\\\\x
            """)
    void readsPasswordWithQuotesEscapesAndComments(String line, String expectedPassword) throws IOException {
        assertThat(readOptions(line))
                .isEqualTo(
                        new SourceOptions(new Address("::1", 3306), "importer", expectedPassword, CERTIFICATE, false));
    }

    @Test
    void namesMalformedLineWithoutItsText() {
        assertThatThrownBy(() -> readOptions("password secret"))
                .hasMessageContaining("line 5")
                .hasMessageNotContaining("secret");
    }

    @Test
    void refusesHostWithDriverOptions() {
        assertThatThrownBy(() -> readOptions("host=localhost/?sslMode=disable")).hasMessageContaining("invalid host");
    }

    @Test
    void readsByteOrderMarkAndCarriageReturns() throws IOException {
        assertThat(readText("\uFEFF[client]\r\nport=3307\r\nuser=importer\r\n")).hasToString("importer@127.0.0.1:3307");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            [client] | ssl-mode=VERIFY-IDENTITY | invalid ssl-mode=VERIFY-IDENTITY
            [client] | ssl-mode=required | needs ssl-ca
            [mysqld] | !includedir conf.d | has !include
            """)
    void refusesLineThatItCannotApply(String group, String line, String expectedMessage) {
        assertThatThrownBy(() -> readText("[client]\nport=3307\nuser=importer\n" + group + "\n" + line))
                .hasMessageContaining(expectedMessage);
    }

    private SourceOptions readOptions(String line) throws IOException {
        Path authority = Files.writeString(directory.resolve("ca.pem"), "private key\n" + CERTIFICATE);
        return readText(
                "[client]\nhost=::1\nuser=importer\nssl_ca=%s\n%s\n[mysqld]\nuser=mysql\n".formatted(authority, line));
    }

    private SourceOptions readText(String text) throws IOException {
        return SourceOptionFile.readOptions(Files.writeString(directory.resolve("source.cnf"), text));
    }
}
