package io.froe.sql.api;

import static io.froe.sql.value.SqlType.BYTES;

import com.google.bigtable.v2.ResultSetMetadata;
import com.google.bigtable.v2.Type;
import io.froe.sql.value.SqlType;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Converts between SQL types and those of the Bigtable API. */
public final class ApiTypes {
  private ApiTypes() {}

  public static ResultSetMetadata describeColumns(List<SqlType.Field> columns) {
    ResultSetMetadata.Builder metadata = ResultSetMetadata.newBuilder();
    columns.forEach(
        column ->
            metadata
                .getProtoSchemaBuilder()
                .addColumnsBuilder()
                .setName(column.name())
                .setType(encodeType(column.type())));
    return metadata.build();
  }

  /** Returns null unless {@code type} is a scalar or an array of scalars. */
  public static @Nullable SqlType decodeParameterType(Type type) {
    Type.KindCase scalarKind =
        (type.hasArrayType() ? type.getArrayType().getElementType() : type).getKindCase();
    return SqlType.SCALAR_TYPES.stream()
        .filter(scalar -> encodeType(scalar).getKindCase() == scalarKind)
        .map(scalar -> type.hasArrayType() ? SqlType.createArray(scalar) : scalar)
        .findFirst()
        .orElse(null);
  }

  private static Type encodeType(SqlType type) {
    Type.Builder result = Type.newBuilder();
    switch (type.kind()) {
      case BOOL -> result.setBoolType(Type.Bool.getDefaultInstance());
      case INT64 -> result.setInt64Type(Type.Int64.getDefaultInstance());
      case FLOAT32 -> result.setFloat32Type(Type.Float32.getDefaultInstance());
      case FLOAT64 -> result.setFloat64Type(Type.Float64.getDefaultInstance());
      case STRING -> result.setStringType(Type.String.getDefaultInstance());
      case BYTES -> result.setBytesType(Type.Bytes.getDefaultInstance());
      case TIMESTAMP -> result.setTimestampType(Type.Timestamp.getDefaultInstance());
      case DATE -> result.setDateType(Type.Date.getDefaultInstance());
      case ARRAY -> result.getArrayTypeBuilder().setElementType(encodeType(type.getElementType()));
      case MAP ->
          result
              .getMapTypeBuilder()
              .setKeyType(encodeType(BYTES))
              .setValueType(encodeType(type.getValueType()));
      case STRUCT ->
          type.fields()
              .forEach(
                  field ->
                      result
                          .getStructTypeBuilder()
                          .addFieldsBuilder()
                          .setFieldName(field.name())
                          .setType(encodeType(field.type())));
      default -> throw new IllegalArgumentException("no column can have type=" + type);
    }
    return result.build();
  }
}
