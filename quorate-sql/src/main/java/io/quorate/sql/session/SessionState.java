package io.quorate.sql.session;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import io.quorate.base.ByteReader;
import io.quorate.base.ByteWriter;
import io.quorate.base.ErrorCode;
import io.quorate.base.SqlException;
import io.quorate.language.expression.Binding;
import io.quorate.language.expression.Conversions;
import io.quorate.language.function.TemporalFunctions;
import io.quorate.language.runtime.MemoryAccount;
import io.quorate.language.runtime.SqlLimits;
import io.quorate.schema.Collation;
import io.quorate.schema.value.Binary;
import io.quorate.schema.value.LongProduct;
import io.quorate.schema.value.Numbers;
import io.quorate.schema.value.NumericText;
import io.quorate.schema.value.Text;
import io.quorate.schema.value.ValueFormat;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.time.ZoneOffset;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Semaphore;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** The database and variables of a session, and the format in which a router carries them to another node. */
final class SessionState {
    private static final int FORMAT_VERSION = 1;

    /** The position of a value's class is its tag in the format. */
    private static final List<Class<?>> VALUE_CLASSES =
            List.of(Void.class, Text.class, Binary.class, Long.class, BigInteger.class, BigDecimal.class, Double.class);

    /** An integer is unsigned exactly if it is a {@code BigInteger}. */
    private final Map<String, Object> userVariables = new HashMap<>();

    /** The user variables that do not have the connection's collation, but that of a column or of an earlier setting. */
    private final Map<String, Collation> variableCollations = new HashMap<>();

    /** The names of the user variables that keep the connection's collation when it changes. The values are null. */
    private final Map<String, @Nullable Object> connectionCollationVariables = new HashMap<>();

    private final MemoryAccount userVariableMemory;
    private volatile @Nullable String database;
    private SessionSettings settings = SessionSettings.DEFAULTS;
    private int version;

    SessionState(Semaphore memoryPool) {
        userVariableMemory = new MemoryAccount(
                memoryPool,
                SqlLimits.MAX_USER_VARIABLE_BYTES,
                ErrorCode.OUT_OF_RESOURCES,
                "The session's user variables are too large; set unused ones to NULL");
    }

    @Nullable
    String getDatabase() {
        return database;
    }

    void setDatabase(@Nullable String name) {
        database = name;
        markChanged();
    }

    SessionSettings getSettings() {
        return settings;
    }

    void setSettings(SessionSettings newSettings) {
        if (!newSettings.equals(settings)) {
            Collation previousCollation = settings.getConnectionCollation();
            if (newSettings.getConnectionCollation() != previousCollation) {
                connectionCollationVariables.keySet().forEach(name -> variableCollations.put(name, previousCollation));
                connectionCollationVariables.clear();
            }
            settings = newSettings;
            markChanged();
        }
    }

    Map<String, Object> listUserVariables() {
        return Collections.unmodifiableMap(userVariables);
    }

    @Nullable
    Collation findVariableCollation(String name) {
        return variableCollations.get(name);
    }

    boolean hasConnectionCollation(String name) {
        return connectionCollationVariables.containsKey(name);
    }

    void setUserVariable(
            String name, @Nullable Object value, @Nullable Collation collation, boolean hasConnectionCollation) {
        long addedBytes = estimateBytes(name, value) - estimateBytes(name, userVariables.get(name));
        try {
            userVariableMemory.addBytes(addedBytes);
        } catch (SqlException e) {
            userVariableMemory.addBytes(-addedBytes);
            throw e;
        }
        userVariables.compute(name, (_, _) -> value);
        variableCollations.compute(name, (_, _) -> value instanceof Text ? collation : null);
        if (hasConnectionCollation && value instanceof Text) {
            connectionCollationVariables.put(name, null);
        } else {
            connectionCollationVariables.remove(name);
        }
        markChanged();
    }

    void clearUserVariables() {
        userVariables.clear();
        variableCollations.clear();
        connectionCollationVariables.clear();
        userVariableMemory.releaseAll();
        markChanged();
    }

    int getVersion() {
        return version;
    }

    void markChanged() {
        version++;
    }

    byte[] encodeState(Map<String, Long> namedLocks) {
        ByteWriter writer = new ByteWriter();
        writer.writeByte(FORMAT_VERSION);
        writer.writeString(requireNonNullElse(database, ""));
        Map<String, @Nullable Object> portableOverrides = new HashMap<>(settings.getOverrides());
        portableOverrides.computeIfPresent(
                "time_zone", (_, zone) -> Text.of(TemporalFunctions.resolveZoneLink(zone.toString())));
        Map<String, @Nullable Object> replacedOverrides = new HashMap<>(settings.getOverrides());
        replacedOverrides.entrySet().removeAll(portableOverrides.entrySet());
        writeValues(portableOverrides, writer);
        writeValues(userVariables, writer);
        writeValues(namedLocks, writer);
        Map<String, Object> longProducts = new HashMap<>(userVariables);
        longProducts.values().removeIf(value -> !(value instanceof LongProduct));
        if (!variableCollations.isEmpty()
                || !longProducts.isEmpty()
                || !connectionCollationVariables.isEmpty()
                || !replacedOverrides.isEmpty()) {
            writeValues(
                    variableCollations.entrySet().stream()
                            .collect(Collectors.toMap(
                                    Map.Entry::getKey,
                                    entry -> Text.of(entry.getValue().getSqlName()))),
                    writer);
            writeValues(longProducts, writer);
            writeValues(connectionCollationVariables, writer);
            writeValues(replacedOverrides, writer);
        }
        return writer.toByteArray();
    }

    /** Replaces this state, after {@code lockRestorer} has accepted the named locks. */
    void decodeState(byte[] encoded, Consumer<Map<String, Long>> lockRestorer) {
        ByteReader reader = new ByteReader(encoded);
        reader.checkFormatVersion("session state", FORMAT_VERSION);
        String databaseName = reader.readString();
        Map<String, @Nullable Object> overrides = readValues(reader);
        overrides.replaceAll(SystemVariables::parseValue);
        Map<String, @Nullable Object> variables = readValues(reader);
        lockRestorer.accept(readValues(reader).entrySet().stream()
                .collect(Collectors.toMap(Map.Entry::getKey, entry -> (Long) requireNonNull(entry.getValue()))));
        setDatabase(databaseName.isEmpty() ? null : databaseName);
        setSettings(new SessionSettings(overrides));
        clearUserVariables();
        Map<String, @Nullable Object> collationNames = reader.hasRemaining() ? readValues(reader) : Map.of();
        if (reader.hasRemaining()) {
            readValues(reader)
                    .forEach((name, value) ->
                            variables.put(name, LongProduct.markProduct((BigDecimal) requireNonNull(value))));
        }
        Map<String, @Nullable Object> connectionCollationNames = reader.hasRemaining() ? readValues(reader) : Map.of();
        if (reader.hasRemaining()) {
            readValues(reader).forEach((name, value) -> setSettings(settings.withValue(name, value)));
        }
        variables.forEach((name, value) -> setUserVariable(
                name,
                value,
                collationNames.get(name) instanceof Text collationName
                        ? Collation.findByName(collationName.toString()).orElse(null)
                        : null,
                connectionCollationNames.containsKey(name)));
    }

    private static long estimateBytes(String name, @Nullable Object value) {
        return value == null ? 0 : (long) name.length() + MemoryAccount.estimateValueBytes(value);
    }

    private static void writeValues(Map<String, ? extends @Nullable Object> values, ByteWriter writer) {
        writer.writeVarInt(values.size());
        values.forEach((name, value) -> {
            writer.writeString(name);
            writer.writeByte(VALUE_CLASSES.indexOf(Binding.getValueClass(value)));
            writer.writeSizedBytes(value == null ? new byte[0] : ValueFormat.toBytes(value, 0, ZoneOffset.UTC));
        });
    }

    private static Map<String, @Nullable Object> readValues(ByteReader reader) {
        Map<String, @Nullable Object> values = new HashMap<>();
        for (int remaining = reader.readVarInt(); remaining > 0; remaining--) {
            values.put(reader.readString(), parseValue(VALUE_CLASSES.get(reader.readByte()), reader.readSizedBytes()));
        }
        return values;
    }

    private static @Nullable Object parseValue(Class<?> valueClass, byte[] bytes) {
        if (!Number.class.isAssignableFrom(valueClass)) {
            return valueClass == Void.class
                    ? null
                    : Conversions.createString(
                            bytes, valueClass == Binary.class ? Collation.BINARY : Collation.DEFAULT);
        }
        BigDecimal number = NumericText.parse(new String(bytes, ISO_8859_1)).value();
        if (valueClass == Double.class) {
            return bytes[0] == '-' && number.signum() == 0 ? -0.0 : number.doubleValue();
        }
        if (valueClass == BigInteger.class) {
            return number.toBigInteger();
        }
        return valueClass == BigDecimal.class ? number : Numbers.narrowInteger(number.toBigInteger());
    }
}
