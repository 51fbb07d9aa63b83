package router

import "reflect"

// SumFields returns the sums of the numeric fields of values, which are structs. Every other field is zero.
func SumFields[T any](values []T) (total T) {
	sums := reflect.ValueOf(&total).Elem()
	for _, value := range values {
		for index := range sums.NumField() {
			switch sum, term := sums.Field(index), reflect.ValueOf(value).Field(index); {
			case sum.CanInt():
				sum.SetInt(sum.Int() + term.Int())
			case sum.CanUint():
				sum.SetUint(sum.Uint() + term.Uint())
			case sum.CanFloat():
				sum.SetFloat(sum.Float() + term.Float())
			}
		}
	}
	return total
}
