package io.quorate.sql.ddl;

import io.quorate.schema.TableDefinition;

/**
 * The result of applying an ALTER TABLE statement to a definition.
 *
 * @param target a {@linkplain io.quorate.schema.TableChange#planTarget planned target}
 * @param autoIncrement the lowest next AUTO_INCREMENT value, unsigned, or 0
 */
public record AlterPlan(TableDefinition target, long autoIncrement) {}
