package io.quorate.cli.schema;

import picocli.CommandLine.Command;

@Command(name = "schema", description = "Examine SQL files.", subcommands = SchemaCheckCommand.class)
public final class SchemaCommand {}
