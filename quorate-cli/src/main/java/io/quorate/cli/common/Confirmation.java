package io.quorate.cli.common;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.quorate.base.OperationException;
import java.io.PrintWriter;
import java.util.Scanner;
import picocli.CommandLine.Option;

/** The {@code --yes} option of a command that asks before it acts. */
public final class Confirmation {
    @Option(
            names = {"-y", "--yes"},
            description = "Do not ask for confirmation.")
    private boolean confirmed;

    /** Asks {@code question} unless {@code --yes} was given, and refuses on any answer but yes. */
    public void requireConfirmation(String question, PrintWriter prompt) {
        if (confirmed) {
            return;
        }
        prompt.print(question + " [y/N] ");
        prompt.flush();
        Scanner input = new Scanner(System.in, UTF_8);
        String answer = input.hasNextLine() ? input.nextLine().strip() : "";
        if (!answer.equalsIgnoreCase("y") && !answer.equalsIgnoreCase("yes")) {
            throw OperationException.ofRefusal("not confirmed, nothing was changed; answer 'y' or pass --yes");
        }
    }
}
